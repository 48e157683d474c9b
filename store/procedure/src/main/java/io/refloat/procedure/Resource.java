package io.refloat.procedure;

import org.jspecify.annotations.Nullable;

/** Something that can be locked, which may lie within something else. */
public record Resource(@Nullable Resource parent, String name) {
  /** A resource that lies within no other. */
  public static Resource named(String name) {
    return new Resource(null, name);
  }

  /** A resource within this one. */
  public Resource child(String childName) {
    return new Resource(this, childName);
  }

  public Lock shared() {
    return new Lock(this, false);
  }

  public Lock exclusive() {
    return new Lock(this, true);
  }

  @Override
  public String toString() {
    return parent == null ? name : parent + "/" + name;
  }
}
