package io.refloat.coordinator.api;

import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.FileHolder;
import io.refloat.coordinator.state.Loss;
import io.refloat.coordinator.state.LossIndex;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import io.refloat.protocol.admin.ListLossesReply;
import io.refloat.protocol.admin.LostFile;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Puts losses in an operator's terms, which are tables and keys. */
final class LossReport {
  static final int MOST_FILES = 10_000;

  private static final int MOST_BYTES_OF_KEYS = 1 << 20;

  /** Those in order of key, so that the ranges of neighbours can be joined. */
  private static final Comparator<FileHolder> SHARDS_FIRST =
      Comparator.comparing(
          it -> it instanceof FileHolder.OfShard(var shard) ? shard : null,
          Comparator.nullsLast(ShardState.BY_KEY));

  private final Map<Loss, LostFile.Builder> files = new LinkedHashMap<>();
  private int bytesOfKeys;

  private LossReport() {}

  static ListLossesReply of(LossSurvey.Findings findings) {
    if (findings.losses().isEmpty()) {
      return ListLossesReply.getDefaultInstance();
    }
    var report = new LossReport();
    findings.losses().stream().limit(MOST_FILES).forEach(report::add);
    var tables = new HashMap<TableId, String>();
    findings.image().tables().forEach(it -> tables.put(it.schema().table(), it.schema().name()));
    var index = new LossIndex(findings.losses());
    findings
        .holders()
        .filter(holder -> index.hitsOn(holder).findAny().isPresent())
        .sorted(SHARDS_FIRST)
        .forEach(
            holder -> {
              String name = holder.name(id -> tables.getOrDefault(id, ""));
              index.hitsOn(holder).forEach(hit -> report.add(hit, name));
            });
    var reply = ListLossesReply.newBuilder().setTotal(findings.losses().size());
    report.files.values().forEach(reply::addFirst);
    return reply.build();
  }

  private void add(Loss loss) {
    LostFile.Kind kind =
        switch (loss.kind()) {
          case SORTED_FILE -> LostFile.Kind.SORTED_FILE;
          case LOG -> LostFile.Kind.LOG;
          case RUNS -> LostFile.Kind.RUNS;
        };
    files.put(loss, LostFile.newBuilder().setPath(loss.path()).setKind(kind));
  }

  private void add(LossIndex.Hit hit, String table) {
    LostFile.Builder file = files.get(hit.loss());
    if (file == null) {
      return;
    }
    file.setShards(file.getShards() + 1);
    var range = StateWire.range(hit.range());
    LostFile.Keys.Builder last =
        file.getKeysCount() == 0 ? null : file.getKeysBuilder(file.getKeysCount() - 1);
    if (bytesOfKeys > MOST_BYTES_OF_KEYS) {
      file.setMoreKeys(true);
    } else if (last != null
        && last.getTable().equals(table)
        && !range.getStart().isEmpty()
        && last.getRange().getEnd().equals(range.getStart())) {
      last.getRangeBuilder().setEnd(range.getEnd());
    } else {
      bytesOfKeys +=
          file.addKeysBuilder().setTable(table).setRange(range).build().getSerializedSize();
    }
  }
}
