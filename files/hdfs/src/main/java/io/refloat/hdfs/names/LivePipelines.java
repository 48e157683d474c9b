package io.refloat.hdfs.names;

import io.refloat.environment.Environment;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.DatanodeInfoWithStorage;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.ipc.RemoteException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps silent DataNodes out of pipelines. The NameNode offers them for ten minutes, by default or
 * when it has too few others. Hadoop's client would wait 18 s for each such pipeline, and then
 * often drop a healthy DataNode and wait again.
 */
record LivePipelines(
    ClientProtocol nameNode,
    SilentDataNodes silence,
    HungDisks disks,
    PlacementChoice choice,
    short usualCopies)
    implements InvocationHandler {
  /** Places among the arguments of {@link ClientProtocol#addBlock}. */
  private static final int PATH = 0;

  private static final int HOLDER = 1;
  private static final int PREVIOUS = 2;
  private static final int EXCLUDED = 3;
  private static final int INODE = 4;

  /** A place among those of {@link ClientProtocol#getAdditionalDatanode}. */
  private static final int KEPT = 3;

  /** A NameNode that is short of racks offers DataNodes that it was told to leave out. */
  private static final int OFFERS_FOR_ALL_COPIES = 3;

  /** Each may take a second, and Hadoop's client waits 18 s for its first acknowledgement. */
  private static final int MOST_OFFERS = 8;

  /** A client that calls the NameNode through {@code other}, which must outlive it. */
  static DFSClient clientBeside(
      DFSClient other,
      HungDisks disks,
      PlacementChoice choice,
      Configuration configuration,
      Environment environment)
      throws IOException {
    Object nameNode =
        Proxy.newProxyInstance(
            ClientProtocol.class.getClassLoader(),
            new Class<?>[] {ClientProtocol.class, Closeable.class},
            new LivePipelines(
                other.getNamenode(),
                new SilentDataNodes(other, disks, configuration, environment),
                disks,
                choice,
                other.getConf().getDefaultReplication()));
    return new DFSClient(null, (ClientProtocol) nameNode, configuration, null);
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    try {
      return switch (method.getName()) {
        case "addBlock" -> addBlock(method, arguments);
        case "getAdditionalDatanode" -> addDataNode(method, arguments);
        default -> method.getDeclaringClass() == Closeable.class ? null : call(method, arguments);
      };
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("while asking DataNodes whether they are there");
    }
  }

  /** A slow DataNode is better than no file. */
  private Object addBlock(Method method, Object[] arguments) throws Throwable {
    var shunned = new HashSet<DatanodeInfo>();
    LocatedBlock block = addBlockAroundSilence(method, arguments, shunned);
    List<DatanodeInfo> rest =
        Stream.<DatanodeInfo>of(block.getLocations()).filter(it -> !shunned.contains(it)).toList();
    if (!disks.stopAvoidingIfTooFew(shunned, rest)) {
      return block;
    }
    abandon(block, arguments);
    return addBlockAroundSilence(method, arguments, shunned);
  }

  /**
   * Adds to {@code shunned} those that it found away. Where the others are too few to hold a block,
   * it is left to wait for them.
   */
  private LocatedBlock addBlockAroundSilence(
      Method method, Object[] arguments, Set<DatanodeInfo> shunned) throws Throwable {
    var block = (LocatedBlock) call(method, arguments);
    choice.learnFrom(block.getLocations());
    Object[] narrowed = arguments;
    boolean askedForFewer = false;
    for (int offers = 1; ; offers++) {
      List<DatanodeInfo> away = silence.orRefusalAmong(block.getLocations());
      if (away.isEmpty()) {
        return block;
      }
      shunned.addAll(away);
      LocatedBlock live = without(away, block);
      List<DatanodeInfo> left = List.of(live.getLocations());
      boolean last = offers >= offersBeforeSettlingFor(left, arguments[PREVIOUS] == null);
      if (last && left.size() < 2) {
        return block;
      }
      // To lower the number of copies would also take one from each earlier block.
      if (last && (askedForFewer || arguments[PREVIOUS] != null)) {
        return recorded(live, (String) arguments[HOLDER]);
      }
      abandon(block, arguments);
      narrowed = excluding(away, narrowed);
      askedForFewer |= last;
      LocatedBlock other =
          last ? tryForCopies(left.size(), method, narrowed) : tryToAddBlock(method, narrowed);
      block = other != null ? other : (LocatedBlock) call(method, arguments);
    }
  }

  /** Only a file's first block can be asked for with fewer copies. */
  private int offersBeforeSettlingFor(List<DatanodeInfo> left, boolean firstBlock) {
    if (Redundancy.racksOf(left) < 2) {
      return MOST_OFFERS;
    }
    choice.refresh(); // a DataNode may have joined
    return firstBlock && !choice.exists() ? 1 : OFFERS_FOR_ALL_COPIES;
  }

  /**
   * Better than to drop a DataNode from a block: the NameNode would keep room for the block there
   * for up to 20 minutes, and after many such take that DataNode for full.
   */
  private @Nullable LocatedBlock tryForCopies(int copies, Method method, Object[] arguments)
      throws Throwable {
    String file = HdfsTree.pathOf((Long) arguments[INODE]);
    nameNode.setReplication(file, (short) copies);
    try {
      return tryToAddBlock(method, arguments);
    } finally {
      nameNode.setReplication(file, usualCopies);
    }
  }

  /** Null if the DataNodes that are not excluded are too few. */
  private @Nullable LocatedBlock tryToAddBlock(Method method, Object[] arguments) throws Throwable {
    LocatedBlock block;
    try {
      block = (LocatedBlock) call(method, arguments);
    } catch (RemoteException e) {
      return null;
    }
    if (block.getLocations().length < 2) {
      abandon(block, arguments);
      return null;
    }
    return block;
  }

  private void abandon(LocatedBlock block, Object[] arguments) throws IOException {
    nameNode.abandonBlock(
        block.getBlock(),
        (Long) arguments[INODE],
        (String) arguments[PATH],
        (String) arguments[HOLDER]);
  }

  /** Or the NameNode would name a DataNode at which a fence stops no writer. */
  private LocatedBlock recorded(LocatedBlock shortened, String holder) throws IOException {
    ExtendedBlock before = new ExtendedBlock(shortened.getBlock());
    long stamp = nameNode.updateBlockForPipeline(before, holder).getBlock().getGenerationStamp();
    shortened.getBlock().setGenerationStamp(stamp);
    nameNode.updatePipeline(
        holder, before, shortened.getBlock(), shortened.getLocations(), shortened.getStorageIDs());
    return shortened;
  }

  /**
   * A file whose client has dropped the wrong DataNode fails, since to write it again is quicker.
   */
  private Object addDataNode(Method method, Object[] arguments) throws Throwable {
    var block = (LocatedBlock) call(method, arguments);
    List<DatanodeInfo> silent = silence.among(block.getLocations());
    if (Stream.of((DatanodeInfo[]) arguments[KEPT]).anyMatch(silent::contains)) {
      throw new IOException("the DataNodes " + silent + " of the pipeline are silent");
    }
    return without(silent, block);
  }

  private static LocatedBlock without(List<DatanodeInfo> silent, LocatedBlock block) {
    List<DatanodeInfoWithStorage> rest =
        Stream.of(block.getLocations()).filter(node -> !silent.contains(node)).toList();
    var shortened =
        new LocatedBlock(
            new ExtendedBlock(block.getBlock()),
            rest.toArray(DatanodeInfo[]::new),
            rest.stream().map(DatanodeInfoWithStorage::getStorageID).toArray(String[]::new),
            rest.stream().map(DatanodeInfoWithStorage::getStorageType).toArray(StorageType[]::new));
    shortened.setBlockToken(block.getBlockToken());
    return shortened;
  }

  private static Object[] excluding(List<DatanodeInfo> nodes, Object[] arguments) {
    var all = new ArrayList<>(nodes);
    if (arguments[EXCLUDED] instanceof DatanodeInfo[] before) {
      all.addAll(List.of(before));
    }
    Object[] changed = arguments.clone();
    changed[EXCLUDED] = all.toArray(DatanodeInfo[]::new);
    return changed;
  }

  private Object call(Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(nameNode, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
