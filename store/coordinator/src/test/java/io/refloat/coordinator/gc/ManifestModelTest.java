package io.refloat.coordinator.gc;

import io.refloat.storage.SpinModels;

class ManifestModelTest extends SpinModels {}
