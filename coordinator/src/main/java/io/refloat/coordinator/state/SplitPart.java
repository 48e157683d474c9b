package io.refloat.coordinator.state;

import java.util.List;

/**
 * The recorded result of splitting a dead server's log from entry {@code first} up to {@code end}.
 *
 * @param output the file that holds the pieces, which does not exist if there are none
 * @param logBytes how much log was read
 */
public record SplitPart(long first, long end, long logBytes, String output, List<Piece> pieces) {
  public SplitPart {
    pieces = List.copyOf(pieces);
  }

  /** Where in the output the edits of one epoch are. */
  public record Piece(Epoch epoch, long offset, long bytes, long edits) {}
}
