package io.refloat.procedure.log;

/**
 * The place just after an entry.
 *
 * @param generation whose log holds that entry
 * @param entry the number of the next entry in that log
 * @param index the number of entries so far in all logs
 * @param writer the name of the process that wrote it
 */
public record ProcedureLogPosition(long generation, long entry, long index, String writer) {
  /** Before the first entry. Generation 0 has no log. */
  public static final ProcedureLogPosition START = new ProcedureLogPosition(0, 0, 0, "");

  /** For a place before which every entry counts, and that is in each log of its generation. */
  CommitMark asMark() {
    return new CommitMark(index, generation);
  }
}
