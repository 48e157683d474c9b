package io.refloat.fileservice;

import io.refloat.storage.SpinModels;

class SpinModelTest extends SpinModels {}
