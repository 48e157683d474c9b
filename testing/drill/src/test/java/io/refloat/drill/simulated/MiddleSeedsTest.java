package io.refloat.drill.simulated;

class MiddleSeedsTest extends SeedsTestCase {
  MiddleSeedsTest() {
    super(1);
  }
}
