import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.out;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.janusgraph.core.JanusGraph;
import org.janusgraph.core.JanusGraphException;
import org.janusgraph.core.JanusGraphFactory;
import org.janusgraph.core.JanusGraphTransaction;
import org.janusgraph.core.PropertyKey;
import org.janusgraph.core.schema.ConsistencyModifier;
import org.janusgraph.core.schema.JanusGraphManagement;

/** Builds a graph in JanusGraph, changes it, opens it anew, and prints the answers to queries. */
public final class Graph {
  private static final int PEOPLE = 3_000;

  public static void main(String[] arguments) throws Exception {
    try (JanusGraph graph = open()) {
      define(graph.openManagement());
      fill(graph);
      ask(graph.traversal());
      change(graph.traversal());
      System.out.println("a second person of one name is refused: " + refusesNamesake(graph));
    }
    JanusGraph graph = open();
    ask(graph.traversal());
    JanusGraphFactory.drop(graph);
    try (JanusGraph empty = open()) {
      System.out.println("after a drop: " + empty.traversal().V().count().next());
    }
    System.exit(0);
  }

  /** It finds the cluster in hbase-site.xml. */
  private static JanusGraph open() {
    return JanusGraphFactory.build()
        .set("storage.backend", "hbase")
        .set("storage.hbase.region-count", 4)
        .open();
  }

  private static void define(JanusGraphManagement schema) {
    PropertyKey name = schema.makePropertyKey("name").dataType(String.class).make();
    PropertyKey age = schema.makePropertyKey("age").dataType(Integer.class).make();
    PropertyKey since = schema.makePropertyKey("since").dataType(Integer.class).make();
    schema.setConsistency(
        schema.buildIndex("byName", Vertex.class).addKey(name).unique().buildCompositeIndex(),
        ConsistencyModifier.LOCK);
    schema.buildIndex("byAge", Vertex.class).addKey(age).buildCompositeIndex();
    schema.buildEdgeIndex(
        schema.makeEdgeLabel("knows").make(), "bySince", Direction.BOTH, Order.desc, since);
    schema.commit();
  }

  /** A few people are known to many, which makes their rows wide. */
  private static void fill(JanusGraph graph) {
    var random = new Random(1);
    List<Vertex> people = new ArrayList<>();
    JanusGraphTransaction load = graph.buildTransaction().enableBatchLoading().start();
    for (int i = 0; i < PEOPLE; i++) {
      people.add(load.addVertex("name", "p" + i, "age", random.nextInt(90)));
    }
    for (int i = 0; i < 8 * PEOPLE; i++) {
      Vertex known = people.get((int) (PEOPLE * Math.pow(random.nextDouble(), 4)));
      people.get(random.nextInt(PEOPLE)).addEdge("knows", known, "since", i);
    }
    load.commit();
  }

  private static void change(GraphTraversalSource g) {
    g.V().has("age", 7).drop().iterate();
    g.V().has("age", 8).property("age", 9).iterate();
    g.V().has("name", "p0").inE("knows").has("since", P.lt(5_000)).drop().iterate();
    g.tx().commit();
  }

  private static boolean refusesNamesake(JanusGraph graph) {
    JanusGraphTransaction first = graph.newTransaction();
    JanusGraphTransaction second = graph.newTransaction();
    first.addVertex("name", "twin");
    second.addVertex("name", "twin");
    first.commit();
    try {
      second.commit();
      return false;
    } catch (JanusGraphException e) {
      return true;
    }
  }

  private static void ask(GraphTraversalSource g) {
    System.out.println("vertices: " + g.V().count().next() + ", edges: " + g.E().count().next());
    System.out.println("sum over edges: " + g.E().values("since").sum().next());
    System.out.println("ages: " + new TreeMap<>(g.V().values("age").groupCount().next()));
    System.out.println("aged 9: " + g.V().has("age", 9).values("name").order().toList());
    for (String name : List.of("p0", "p1", "p50", "p2999")) {
      System.out.printf(
          "%s: %s latest, %d in a range, %d within three steps%n",
          name,
          g.V().has("name", name).inE("knows").order().by("since", Order.desc).limit(5).values("since").toList(),
          g.V().has("name", name).bothE("knows").has("since", P.between(100, 9_000)).count().next(),
          g.V().has("name", name).repeat(out("knows")).emit().times(3).dedup().count().next());
    }
    g.tx().rollback();
  }
}
