package io.refloat.drill.rackloss;

import io.refloat.drill.stage.Remote;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.List;

/**
 * A cluster from which somebody else takes a rack away, and later brings it back.
 *
 * @param catalog its members, if repair is to be watched
 * @param forReturn how long to wait for the rack; zero goes on without it
 */
public record Outside(
    Remote cluster, String rack, List<Address> catalog, Duration forFault, Duration forReturn) {}
