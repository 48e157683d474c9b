package io.refloat.storage.memory;

/** What a name stands for. Those who opened it keep it, and so notice that it was deleted. */
sealed interface Stored permits StoredFile, StoredLog {
  void delete();
}
