package io.refloat.drill.simulated;

class LastSeedsTest extends SeedsTestCase {
  LastSeedsTest() {
    super(2);
  }
}
