package io.cedarleaf.tx.api;
import java.nio.file.*;
import java.util.*;
/** Experiment switches. Lines of the file: EPOCH NAME k=v ... */
public final class X {
  public static volatile int delay=-1, twoHop=1, reply=25, max=24000, nice=0, slice=0, ioSlice=0, readReply=100, round=-1, both=0, client=100, response=100, slack=1000, pin=0, count=0, grid=0, batch=-1, row=1;
  static void set(Map<String,Integer> m) {
    delay=m.getOrDefault("delay",-1); twoHop=m.getOrDefault("twoHop",1); reply=m.getOrDefault("reply",25); readReply=m.getOrDefault("readReply",100);
    round=m.getOrDefault("round",-1); both=m.getOrDefault("both",0); client=m.getOrDefault("client",100); response=m.getOrDefault("response",100);
    slack=m.getOrDefault("slack",1000); pin=m.getOrDefault("pin",0); count=m.getOrDefault("count",0); grid=m.getOrDefault("grid",0); batch=m.getOrDefault("batch",-1); max=m.getOrDefault("max",24000); nice=m.getOrDefault("nice",0); slice=m.getOrDefault("slice",0); ioSlice=m.getOrDefault("ioSlice",0); row=m.getOrDefault("row",1);
  }
  static void parse(String line) {
    Map<String,Integer> m=new HashMap<>();
    for (String w: line.split(" ",-1)) { int i=w.indexOf('='); if (i>0) m.put(w.substring(0,i),Integer.valueOf(w.substring(i+1))); }
    set(m);
  }
  static {
    parse(System.getProperty("x","").replace(',',' '));
    String f=System.getenv("X_SCHEDULE");
    if (f!=null) { Thread t=new Thread(() -> { while (true) { try {
      Thread.sleep(1000-System.currentTimeMillis()%1000+2);
      long now=System.currentTimeMillis()/1000; String cur="";
      for (String l: Files.readAllLines(Path.of(f))) if (Long.parseLong(l.substring(0,10))<=now) cur=l;
      parse(cur);
    } catch (Exception e) { continue; } } },"x"); t.setDaemon(true); t.start(); }
  }
  private X() {}
}
