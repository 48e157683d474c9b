package io.refloat.drill.model;

/**
 * What was checked against the model.
 *
 * @param rowsRead by gets and scans
 * @param rowsInPieces those of them that needed several replies
 * @param refused requests that failed, and certainly changed nothing
 * @param rowsGivenUp because a write to them ended with its outcome unknown
 */
public record ModelFigures(
    long writes,
    long rowsRead,
    long rowsInPieces,
    long alterations,
    long refused,
    long rowsGivenUp) {
  public static final ModelFigures NOTHING = new ModelFigures(0, 0, 0, 0, 0, 0);

  public ModelFigures plus(ModelFigures other) {
    return new ModelFigures(
        writes + other.writes,
        rowsRead + other.rowsRead,
        rowsInPieces + other.rowsInPieces,
        alterations + other.alterations,
        refused + other.refused,
        rowsGivenUp + other.rowsGivenUp);
  }
}
