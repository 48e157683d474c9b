/**
 * {@link io.refloat.storage.SharedStorage} on the file service. All the protocol's thinking is done
 * here; the nodes and the catalog only remember. Start at {@link
 * io.refloat.fileservice.client.FileService}.
 *
 * <ul>
 *   <li>Appending: {@code ReplicatedLogWriter} sends to the {@code CopyStreams} of one segment, and
 *       moves to one of the {@code Spares} that its {@code SegmentKeeper} registered beforehand.
 *   <li>Fencing: {@code Sealer} asks the copies, and {@code SealChoice} picks the length.
 *   <li>Reading: {@code ChainReader} walks a {@code SegmentChain}; every read is a {@code
 *       HedgedRead}.
 *   <li>Where copies go: {@code CopyMaker}, by {@code Placement}, from the {@code NodeDirectory}.
 * </ul>
 */
package io.refloat.fileservice.client;
