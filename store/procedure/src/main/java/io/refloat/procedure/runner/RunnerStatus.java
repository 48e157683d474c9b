package io.refloat.procedure.runner;

/**
 * What a {@link Runner} is doing. The counts are since it started.
 *
 * @param generation its own if it is active, and otherwise the last whose log it has read
 * @param activeName the name of that generation's process, or empty before the first
 * @param recordsRead from the log, to catch up or as a standby; not counting heartbeats
 * @param recordsWritten and acknowledged; not counting heartbeats
 * @param appends the acknowledged entries of the log that held those records, or heartbeats
 */
public record RunnerStatus(
    boolean active,
    long generation,
    String activeName,
    long recordsRead,
    long recordsWritten,
    long appends,
    long snapshotsWritten) {}
