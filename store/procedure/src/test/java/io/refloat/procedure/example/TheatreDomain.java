package io.refloat.procedure.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.procedure.Codec;
import io.refloat.procedure.Domain;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Waker;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Stores a theatre as lines of text. */
final class TheatreDomain implements Domain<Theatre, Change, Request> {
  @Override
  public Theatre emptyState() {
    return new Theatre(new TreeMap<>(), new LinkedHashSet<>());
  }

  @Override
  public void apply(Theatre theatre, Change change, Waker waker) {
    switch (change) {
      case Change.Seat(var seat, var use) -> theatre.seats().put(seat, use);
      case Change.Answered(var request) -> {
        theatre.answered().add(request);
        waker.wake(request);
      }
    }
  }

  @Override
  public Codec<Change> changeCodec() {
    return new Line<>(TheatreDomain::format, TheatreDomain::parse);
  }

  @Override
  public Codec<Procedure<Theatre, Change, Request>> procedureCodec() {
    return new Line<>(
        procedure -> ((BookSeat) procedure).seat() + "," + ((BookSeat) procedure).guest(),
        line -> new BookSeat(fields(line).get(0), fields(line).get(1)));
  }

  @Override
  public void writeSnapshot(Theatre theatre, OutputStream out) throws IOException {
    Stream<Change> seats =
        theatre.seats().entrySet().stream()
            .map(seat -> new Change.Seat(seat.getKey(), seat.getValue()));
    Stream<Change> all =
        Stream.concat(seats, theatre.answered().stream().map(Change.Answered::new));
    out.write(all.map(TheatreDomain::format).collect(Collectors.joining("\n")).getBytes(UTF_8));
  }

  @Override
  public Theatre readSnapshot(InputStream in) throws IOException {
    Theatre theatre = emptyState();
    new String(in.readAllBytes(), UTF_8)
        .lines()
        .forEach(line -> apply(theatre, parse(line), _ -> {}));
    return theatre;
  }

  private static String format(Change change) {
    return switch (change) {
      case Change.Seat(var seat, var use) -> "seat," + seat + "," + use;
      case Change.Answered(var request) -> "answered," + request.kind() + "," + request.booking();
    };
  }

  private static Change parse(String line) {
    List<String> fields = fields(line);
    if (fields.getFirst().equals("seat")) {
      return new Change.Seat(fields.get(1), fields.get(2));
    }
    var booking = new ProcedureId(Long.parseLong(fields.get(2)));
    return new Change.Answered(new Request(Request.Kind.valueOf(fields.get(1)), booking));
  }

  private static List<String> fields(String line) {
    return List.of(line.split(",", -1));
  }

  private record Line<T>(Function<T, String> format, Function<String, T> parse)
      implements Codec<T> {
    @Override
    public byte[] encode(T value) {
      return format.apply(value).getBytes(UTF_8);
    }

    @Override
    public T decode(ByteBuffer bytes) {
      return parse.apply(UTF_8.decode(bytes).toString());
    }
  }
}
