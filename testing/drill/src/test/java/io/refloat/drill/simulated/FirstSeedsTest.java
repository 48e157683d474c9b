package io.refloat.drill.simulated;

class FirstSeedsTest extends SeedsTestCase {
  FirstSeedsTest() {
    super(0);
  }
}
