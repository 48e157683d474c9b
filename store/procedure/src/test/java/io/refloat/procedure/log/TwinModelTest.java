package io.refloat.procedure.log;

import io.refloat.storage.SpinModels;

class TwinModelTest extends SpinModels {}
