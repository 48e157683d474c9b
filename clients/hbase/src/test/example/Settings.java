/** Prints the classes with which examples/FromHBase.java would connect to HBase. */
public class Settings {
  public static void main(String[] arguments) {
    var settings = FromHBase.settingsOfHBase();
    System.out.println(settings.get("hbase.client.connection.impl"));
    System.out.println(settings.get("hbase.client.registry.impl"));
  }
}
