/**
 * Load that draws on the whole data model, checked answer by answer against a simple model.
 *
 * <p>Each row has one {@link io.refloat.drill.model.ModelWorker}, which sends one request at a
 * time, so the order of a row's changes is known. What is not known is exactly when an alteration
 * reached the row's shard, or what time the cluster thought it was. So each version in the model is
 * either certain or possibly hidden, and a read settles which. Concurrent requests to one row are
 * the business of {@link io.refloat.drill.load}.
 */
package io.refloat.drill.model;
