package io.refloat.fileservice.catalog.state;

import io.refloat.protocol.files.Copy;
import io.refloat.protocol.files.Extent;
import io.refloat.protocol.files.Id;
import io.refloat.protocol.files.Segment;
import io.refloat.protocol.files.group.Command;
import io.refloat.protocol.files.group.FileBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Commands about so few names and ids that they often meet, and ways to damage them. */
public record RandomCommands(Random random, int era) {
  public Command next() {
    var command = Command.newBuilder();
    int number = random.nextInt(5_000);
    String path = "name-" + number;
    Id log = Id.newBuilder().setEra(era).setRandom(number).build();
    switch (random.nextInt(16)) {
      case 0, 1 -> command.getCommitFileBuilder().setPath(path).setFile(sealed(number, 0));
      case 13 ->
          command
              .getMoveCopiesBuilder()
              .setSegment(open(number, 0).getId())
              .addExpected("node-" + number % 500)
              .addNodes("node-" + random.nextInt(500))
              .addNodes("spare");
      case 14 -> {
        FileBatch.Builder batch = command.getFileBatchBuilder();
        Segment.Builder file = sealed(number, 0);
        file.getCopiesBuilder(0).setNode("node-" + number % 500); // where a move expects it
        batch.addCommandsBuilder().getDeleteBuilder().setPath(path).setId(log);
        batch.addCommandsBuilder().getCommitFileBuilder().setPath(path).setFile(file);
      }
      case 2 -> command.getCreateLogBuilder().setPath(path).setLog(log);
      case 3 ->
          command.getAddSegmentsBuilder().setPath(path).setLog(log).addSegments(open(number, 1));
      case 4 -> command.getSealBuilder().setPath(path).setLog(log).addSegments(sealed(number, 1));
      case 5 -> command.getFenceBuilder().setPath(path).setIdIfFree(log);
      case 6 -> command.getDeleteBuilder().setPath(path).setId(log);
      case 7 -> command.getAdvanceGenerationBuilder().setCounter(path).setCaller(random.nextLong());
      case 8 -> command.getSetRepairBuilder().setWaitMillis(number);
      case 9 ->
          command.getCountAbsenceBuilder().setMillis(number).addAnswered("node-" + number % 500);
      case 10 ->
          command.getRetireBuilder().addNodes("node-" + number % 500).setCancel(number % 3 == 0);
      case 11 ->
          command
              .getSetCopysetsBuilder()
              .setVersion(number % 10)
              .addAllNames(List.of("a", "b", path))
              .addAllMembers(List.of(0, 1, 2));
      case 12 ->
          command
              .getRecordAcknowledgedBuilder()
              .addSegmentsBuilder()
              .setSegment(open(number, 1).getId())
              .setLength(random.nextInt(100));
      default ->
          command
              .getRecordNodeBuilder()
              .setName("node-" + random.nextInt(500))
              .setRack("rack")
              .setAddress("host:1")
              .setBoot(random.nextInt(2));
    }
    return command.build();
  }

  /** Cuts the bytes short, changes a few, or leaves them. */
  public byte[] mangle(byte[] bytes) {
    byte[] mangled =
        Arrays.copyOf(bytes, random.nextInt(4) == 0 ? random.nextInt(bytes.length) : bytes.length);
    for (int i = random.nextInt(3); i > 0 && mangled.length > 0; i--) {
      mangled[random.nextInt(mangled.length)] = (byte) random.nextInt();
    }
    return mangled;
  }

  private Segment.Builder open(int name, long part) {
    return Segment.newBuilder()
        .setId(Id.newBuilder().setEra(era).setRandom(name + (part << 32)))
        .addCopies(Copy.newBuilder().setNode("node-" + random.nextInt(500)).setToken(7));
  }

  private Segment.Builder sealed(int name, long part) {
    return open(name, part).setSealed(Extent.newBuilder().setLength(100).setEnd(3));
  }
}
