package io.refloat.protocol.security;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Sets;
import io.grpc.netty.GrpcSslContexts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.refloat.environment.Environment;
import io.refloat.protocol.revocation.RevokedNames;
import io.refloat.protocol.text.TextLines;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A certificate, its key and the authorities to trust, ready for connections. All connections share
 * its contexts, since making one costs more than a handshake. Safe to use from any thread.
 */
public final class TlsCredentials {
  /** Names that take longer from {@link #namesToTell} to {@link #hear} must be dropped. */
  public static final Duration LONGEST_EXCHANGE = HeardRevocations.LOST_ON_THE_WAY;

  /**
   * The host name that only nodes' certificates carry, and that a caller checks for in place of the
   * address. Any node may read and write all data, so telling one from another would protect
   * nothing, and nodes can change their addresses or be reached through a relay.
   */
  public static final String NODE_HOST_NAME = "refloat-node";

  private static final Logger log = LoggerFactory.getLogger(TlsCredentials.class);

  /** Half of the 5 s that are promised, since a look is lost when its connection closes. */
  private static final Duration LOOK_EVERY = Duration.ofMillis(2_500);

  /** What a folder holds. Each is taken up whatever is wrong with the other. */
  public enum Part {
    CERTIFICATE,
    REVOKED
  }

  private final AtomicReference<@Nullable Channel> looker = new AtomicReference<>();
  private final Path folder;
  private volatile Contexts latest;
  private volatile Set<String> revoked;
  private final Map<Part, String> complaints = new EnumMap<>(Part.class);
  private volatile boolean watched;
  private final HeardRevocations heard = new HeardRevocations(Environment.system());
  private final Revocation revocation = new Revocation(this::isShutOut);

  private TlsCredentials(Path folder) {
    this.folder = folder.toAbsolutePath();
    this.latest = contextsOf(TlsFiles.read(folder));
    RevokedList list = RevokedList.in(folder);
    list.requireUnderstood(folder);
    this.revoked = list.names();
  }

  /** Reads the {@link TlsFiles} in {@code folder}, or throws {@link IllegalArgumentException}. */
  public static TlsCredentials read(Path folder) {
    return new TlsCredentials(folder);
  }

  /**
   * Uses the files as they are now for new connections, ends those of holders who are now revoked,
   * and says whether the files had changed. If something cannot be used it throws, but only after
   * all the rest has taken effect.
   */
  public synchronized boolean renew() {
    boolean changed = takeUpFiles();
    if (!complaints.isEmpty()) {
      throw new IllegalArgumentException(String.join("; ", complaints.values()));
    }
    return changed;
  }

  /** Like {@link #renew}, but logs what came of it, and each complaint only once. */
  public synchronized void look() {
    Set<String> logged = Set.copyOf(complaints.values());
    if (takeUpFiles()) {
      log.info(
          "Using new credentials, which expire at {} and shut out {}",
          expiry(),
          TextLines.visible(revoked.toString()));
    }
    for (String complaint : complaints.values()) {
      if (!logged.contains(complaint)) {
        log.warn(
            "Keeping the credentials that were read before: {}",
            TextLines.visible(complaint + ". Shut out are " + revoked));
      }
    }
  }

  /** Whether the last look could not take up all of that part. */
  public synchronized boolean hasTroubleWith(Part part) {
    return complaints.containsKey(part);
  }

  /** The certificate comes first, since the list may name the holder that it replaces. */
  private boolean takeUpFiles() {
    TlsFiles filesBefore = latest.files;
    Set<String> revokedBefore = revoked;
    RevokedList list = RevokedList.in(folder);
    attempt(Part.CERTIFICATE, () -> takeUpCertificate(list));
    attempt(Part.REVOKED, () -> takeUpRevoked(list));
    return !latest.files.equals(filesBefore) || !revoked.equals(revokedBefore);
  }

  private void attempt(Part part, Runnable takeUp) {
    try {
      takeUp.run();
      complaints.remove(part);
    } catch (IllegalArgumentException e) {
      complaints.put(part, String.valueOf(e.getMessage()));
    }
  }

  private void takeUpCertificate(RevokedList list) {
    TlsFiles files = TlsFiles.read(folder);
    if (files.equals(latest.files)) {
      return;
    }
    files.requireSound(folder);
    files.requireBegun(folder);
    if (files.holder().role() != holder().role()) {
      throw TlsFiles.unusable(folder, "its role is no longer " + holder().role().label());
    }
    files.requireUsesOf(latest.files, folder);
    if (!files.holder().equals(holder())) {
      list.requireWithout(files.holder().name(), folder);
    }
    latest = contextsOf(files);
  }

  private void takeUpRevoked(RevokedList list) {
    String own = holder().name();
    revoked = Set.copyOf(Sets.difference(list.replacing(revoked), Set.of(own)));
    revocation.cutTheRevoked();
    list.requireUnderstood(folder);
    list.requireWithout(own, folder);
  }

  /**
   * Says that somebody calls {@link #renew} from time to time, so that no connection need do so.
   */
  public void noteWatched() {
    watched = true;
  }

  /** Throws unless these are a node's, and would pass a handshake with others like them. */
  public void requireFitForNode() {
    if (latest.serving.isEmpty()) {
      throw notANode();
    }
    latest.files.requireSound(folder);
    RevokedList.in(folder).requireWithout(holder().name(), folder);
  }

  public Path folder() {
    return folder;
  }

  public CertificateHolder holder() {
    return latest.files.holder();
  }

  public Instant expiry() {
    return latest.files.expiry();
  }

  /** The names that this folder's list shuts out. */
  public Set<String> revoked() {
    return revoked;
  }

  /** No node is shut out on another's word, or one stolen key could part all nodes for good. */
  private boolean isShutOut(CertificateHolder holder) {
    return revoked.contains(holder.name())
        || (holder.role() != AccessRole.NODE && heard.contains(holder.name()));
  }

  /** The revoked names that this node knows, for another node. */
  public RevokedNames namesToTell() {
    return heard.besides(revoked);
  }

  /** Shuts out the names that another node has told. */
  public void hear(RevokedNames told, String teller) {
    List<String> news = heard.hear(told);
    if (!news.isEmpty()) {
      log.info("{} says that {} are revoked", teller, TextLines.visible(news.toString()));
      revocation.cutTheRevoked();
    }
  }

  /** Why TLS is left to the JDK, if it is. That costs a node much more than BoringSSL does. */
  public static Optional<String> whyNotNative() {
    return Optional.ofNullable(OpenSsl.unavailabilityCause()).map(Throwable::toString);
  }

  /** For calling nodes. */
  public SslContext forCalling() {
    return new RenewableContext(() -> latest.calling);
  }

  /**
   * Prepares the pipeline of a connection to a node, before TLS is added to it. Only nodes watch
   * their files, so this is how a client takes up a renewed certificate, a new authority, or a new
   * list of the revoked.
   */
  public void guardCall(ChannelPipeline pipeline) {
    if (!watched) {
      look();
      keepLookingWhileOpen(pipeline.channel());
    }
    pipeline.addFirst(new CertificateExpiry(expiry(), false, revocation));
  }

  /** A node that is revoked must lose the connections that it has. One of them looks for all. */
  private void keepLookingWhileOpen(Channel channel) {
    Runnable turn =
        () -> {
          if (channel.equals(
              looker.updateAndGet(it -> it == null || !it.isOpen() ? channel : it))) {
            look();
          }
        };
    long millis = LOOK_EVERY.toMillis();
    var turns = channel.eventLoop().scheduleWithFixedDelay(turn, millis, millis, MILLISECONDS);
    channel.closeFuture().addListener(closed -> turns.cancel(false));
  }

  /**
   * What prepares the pipeline of each connection that one port accepts.
   *
   * @param closesGracefully whether closing a connection lets its calls end first, as gRPC's does
   */
  public Consumer<ChannelPipeline> newPortGuard(boolean closesGracefully) {
    var budget = new HandshakeBudget();
    return pipeline ->
        pipeline.addFirst(
            new HandshakeGate(budget),
            new CertificateExpiry(expiry(), closesGracefully, revocation));
  }

  /** For a node's gRPC port. */
  public SslContext forServing() {
    return new RenewableContext(() -> latest.serving.orElseThrow(this::notANode));
  }

  /** For a node's HTTP port. */
  public SslContext forHttp() {
    return new RenewableContext(() -> latest.http.orElseThrow(this::notANode));
  }

  private IllegalArgumentException notANode() {
    return TlsFiles.unusable(folder, "only a node may listen, and this is " + holder());
  }

  private Contexts contextsOf(TlsFiles files) {
    try {
      SslContextBuilder client =
          SslContextBuilder.forClient().keyManager(files.key(), files.chain());
      SslContext calling = build(GrpcSslContexts.configure(client), files);
      if (files.holder().role() != AccessRole.NODE) {
        return new Contexts(files, calling, Optional.empty(), Optional.empty());
      }
      return new Contexts(
          files,
          calling,
          Optional.of(build(GrpcSslContexts.configure(server(files)), files)),
          Optional.of(build(server(files), files)));
    } catch (SSLException e) {
      throw TlsFiles.unusable(folder, e.toString());
    }
  }

  private static SslContextBuilder server(TlsFiles files) {
    return SslContextBuilder.forServer(files.key(), files.chain()).clientAuth(ClientAuth.REQUIRE);
  }

  private static SslContext build(SslContextBuilder builder, TlsFiles files) throws SSLException {
    // The store is only ever in memory. The usual type would spend 100 ms on an empty password.
    return builder
        .keyStoreType("JKS")
        .trustManager(files.authorities())
        .protocols("TLSv1.3")
        .build();
  }

  private record Contexts(
      TlsFiles files,
      SslContext calling,
      Optional<SslContext> serving,
      Optional<SslContext> http) {}
}
