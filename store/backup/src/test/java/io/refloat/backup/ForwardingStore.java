package io.refloat.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** A real store, with a fault in whichever method a test overrides. */
class ForwardingStore implements ObjectStore {
  private final ObjectStore store;

  ForwardingStore(ObjectStore store) {
    this.store = store;
  }

  @Override
  public void prepare() throws IOException {
    store.prepare();
  }

  @Override
  public Upload create(String key) throws IOException {
    return store.create(key);
  }

  @Override
  public void putIfAbsent(String key, byte[] contents) throws IOException {
    store.putIfAbsent(key, contents);
  }

  @Override
  public InputStream open(String key) throws IOException {
    return store.open(key);
  }

  @Override
  public OptionalLong size(String key) throws IOException {
    return store.size(key);
  }

  @Override
  public Optional<String> digest(String key) throws IOException {
    return expires(key) ? Optional.empty() : store.digest(key);
  }

  @Override
  public Map<String, Long> list(String folder) throws IOException {
    return store.list(folder);
  }

  @Override
  public void scan(String folder, Visitor visitor) throws IOException {
    for (var object : list(folder).entrySet()) {
      visitor.visit(object.getKey(), object.getValue());
    }
  }

  @Override
  public void delete(String key) throws IOException {
    store.delete(key);
  }

  @Override
  public void close() {}
}
