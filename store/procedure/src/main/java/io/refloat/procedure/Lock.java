package io.refloat.procedure;

/**
 * A claim on a resource. It implies a shared lock on everything above the resource, so an exclusive
 * lock keeps others from all that lies within, while a shared one keeps off only exclusive locks on
 * the resource itself and above.
 */
public record Lock(Resource resource, boolean exclusive) {
  @Override
  public String toString() {
    return resource + (exclusive ? " (exclusive)" : " (shared)");
  }
}
