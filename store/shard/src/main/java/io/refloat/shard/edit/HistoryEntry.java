package io.refloat.shard.edit;

/** What an edit tells its shard besides its cells. */
public sealed interface HistoryEntry permits EditHeader, HorizonEdit {}
