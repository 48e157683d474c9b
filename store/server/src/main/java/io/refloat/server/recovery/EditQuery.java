package io.refloat.server.recovery;

import io.refloat.storage.FencedLog.Span;
import java.util.SortedMap;

/**
 * What an heir asks of one stretch of a dead server's log.
 *
 * @param flushedThrough for each epoch that is wanted, the last counter that is not
 * @param allowanceBytes the smallest groups are handed over, for as long as they fit in this
 * @param mayStopEarly whether the answer may cover only the first piece of a long stretch
 */
public record EditQuery(
    long dead,
    Span stretch,
    SortedMap<Long, Long> flushedThrough,
    long allowanceBytes,
    boolean mayStopEarly) {}
