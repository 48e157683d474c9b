package io.refloat.client;

import java.util.function.Consumer;

/** Who is told what a scanner holds of a large row. See {@link Table#withPieceListener}. */
record PieceListener(Consumer<Row> onPiece, Runnable onDropped) {
  static final PieceListener NONE = new PieceListener(piece -> {}, () -> {});

  void accept(Row piece) {
    onPiece.accept(piece);
  }
}
