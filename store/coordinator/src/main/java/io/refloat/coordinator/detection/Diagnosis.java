package io.refloat.coordinator.detection;

import java.time.Duration;

/** Why a server is declared dead, and for how long it had shown that. */
record Diagnosis(DeathCause cause, Duration lasted, String evidence) {}
