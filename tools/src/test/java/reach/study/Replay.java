package reach.study;
import java.nio.file.*; import java.util.*; import java.util.stream.*; import java.util.concurrent.*; import java.util.concurrent.atomic.*;
import it.unimi.dsi.fastutil.ints.*;
import reach.api.*; import reach.bench.exact.*; import reach.bench.workload.Mix; import reach.bench.workload.Workload; import reach.change.PairBatch;
import reach.generate.*; import reach.generate.market.Shape; import reach.plan.Names; import reach.plan.loop.PlanQuery; import reach.sketch.Household; import reach.sketch.Sharding; import reach.sketch.SketchSpec; import reach.store.engine.LsmStore;
/// shape millions seed threads secondsAt8 secondsAt9 groups8 groups9
public class Replay {
  static Generator data; static ExactGreedy exact; static Names names; static OneProcess product; static int level; static long seed;
  static Map<String,String> seen=new ConcurrentHashMap<>(); static Map<String,String> effort=new ConcurrentHashMap<>();
  static final int[] K={1,2,3,7,20,32,33,50,66,100,200,300,300,500,700,1000};
  static OneProcess load(Path dir,int groups,int live) throws Exception {
    var p=new OneProcess(dir,new Sharding(600,groups),LsmStore::openRepeatable); Chunks ch=data.chunks(Order.HOUSEHOLD,1_000_000);
    for(int i=0;i<ch.count();i+=4) p.add(IntStream.range(i,Math.min(i+4,ch.count())).parallel().mapToObj(n->{var b=new PairBatch(1_000_000); var fp=new Int2ObjectOpenHashMap<Household>(); ch.write(n,(s,h)->b.add(fp.computeIfAbsent(h,(int x)->Household.of(Generator.householdId(x))),s)); return b;}).toList());
    var feed=data.feed(Order.SCATTERED,200_000);
    for(int n=0;n<live;n++){var b=new PairBatch(); feed.batch(n,(s,h)->b.add(Household.of(Generator.householdId(h)),s)); p.add(List.of(b));}
    p.flush(); return p; }
  static List<String> ids(PlanAnswer a){return a.segments().stream().map(PlanAnswer.Pick::id).toList();}
  static List<String> cat(List<String> a,List<String> b){return Stream.concat(a.stream(),b.stream()).distinct().toList();}
  static PlanAnswer ask(String id,PlanRequest q,SketchSpec spec){
    long t=System.nanoTime(); PlanAnswer a;
    try{a=product.answer(new PlanQuery(q,names),spec);}catch(Throwable e){System.out.println("BAD REFUSED L"+level+" "+id+" k="+q.k()+" "+e); e.printStackTrace(System.out); return null;}
    long ms=(System.nanoTime()-t)/1000000; var e=a.sketch();
    String d=a.reach()+" "+a.reachLow()+" "+a.reachHigh()+" "+a.qualityFloor()+" "+a.proved()+" "+a.exact()+" "+a.poolExhausted()+" "+a.comparison()+" "+a.segments().toString().hashCode();
    String was=seen.putIfAbsent(id,d);
    if(was!=null){System.out.println((was.equals(d)?"same ":"BAD DIFFERS ")+id+" rounds="+e.rounds()+(was.equals(d)?"":" "+was+" | "+d)); if(was.equals(d)) return a;}
    long g=exact.plan(q).reach(), r=exact.reach(ids(a),q.target()); double ql=g==0?1:(double)r/g, err=(a.reach()-r)/(double)Math.max(1,r);
    String bad=(ql<.95?" QUALITY":"")+(Math.abs(err)>.02?" ERROR":"")+(a.qualityFloor()>ql+1e-9?" FLOOR":"")+(a.proved()&&ql<.95?" PROVED":"")+(a.exact()&&a.reach()!=r?" EXACT":"")+(q.prove()&&!a.proved()?" UNPROVED":"")+(ids(a).size()>q.k()||new HashSet<>(ids(a)).size()!=ids(a).size()||!ids(a).containsAll(q.include())?" PICKS":"")+(ids(a).size()<q.k()&&ql<.994?" SHORT":"");
    if(a.comparison()!=null){long th=exact.audience(q.target()).openHouseholds().cardinality(), lr=exact.largest(q).reach(); if(Math.abs(a.comparison().targetHouseholds()-th)>.02*th||Math.abs(a.comparison().largestReach()-lr)>.02*lr) bad+=" COMPARE("+a.comparison()+" "+th+" "+lr+")"; if(r<.995*lr) bad+=" BEHINDLARGEST";}
    System.out.printf("%s L%d %s k=%d n=%d q=%.2f err=%.2f out=%d floor=%.3f proved=%s true=%d rounds=%d M=%.1f ms=%d%n",bad.isEmpty()?"ok":"BAD"+bad,level,id,q.k(),ids(a).size(),100*ql,100*err,r<a.reachLow()||r>a.reachHigh()?1:0,a.qualityFloor(),a.proved(),r,e.rounds(),e.scannedPairs()/1e6,ms);
    if(ql<.95&&!q.prove()){ var sz=new ArrayList<String>(); for(int x:exact.plan(q).picks()) sz.add(data.name(x)+" "+exact.reach(new int[]{x},q.target())+"/"+exact.reach(new int[]{x},Target.EVERYONE)); System.out.println("# none_of "+q.target().noneOf().size()+" greedy "+sz+" ours "+a.segments().stream().map(x->x.id()+" "+x.gain()+"/"+x.size()).toList()); ask(id+"prove",q.withProof(),spec);} return a; }
  static void chain(int n){ var r=new SplittableRandom(seed*7919+n).split(); var b=new Workload(data,Mix.STANDARD).question(9000+n).request(); var u=SketchSpec.DEFAULT; List<String> no=List.of();
    var a=product.answer(new PlanQuery(new PlanRequest(new int[]{30,100,200,300,500}[r.nextInt(5)],null,b.exclude(),no,r.nextBoolean()?Target.EVERYONE:b.target(),false,false,When.NOW),names),u); var p=ids(a); Path pf=Path.of("picks-"+seed+"-"+n); try{ if(Files.exists(pf)) p=Files.readAllLines(pf); else Files.write(pf,p);}catch(java.io.IOException e){throw new RuntimeException(e);} if(p.isEmpty())return;
    var t=new Target(no,no,p.subList(0,Math.max(1,p.size()*(5+r.nextInt(6))/10)));
    for(int k:new int[]{1,2,3,5}) for(int s=0;s<2;s++) ask(n+"k"+k+"s"+s,new PlanRequest(k,null,b.exclude(),no,t,false,false,When.NOW),new SketchSpec(s==0?0:r.nextInt(100000),u.coveredHouseholds(),u.degreeCap(),u.sketchPairs(),u.solver())); }
  static void phase(int threads,int secs) throws Exception { long end=System.nanoTime()+secs*1_000_000_000L; var next=new AtomicInteger(); var ts=new ArrayList<Thread>();
    for(int i=0;i<threads;i++) ts.add(Thread.ofPlatform().start(()->{while(System.nanoTime()<end){int n=next.getAndIncrement(); try{chain(n);}catch(Throwable e){System.out.println("HARNESS "+n+" "+e);}}}));
    for(var t:ts)t.join(); }
  public static void main(String[] a) throws Exception {
    seed=Long.parseLong(a[2]); data=new Recipe(Shape.valueOf(a[0].toUpperCase()),seed,Long.parseLong(a[1])*1_000_000L).withBands().generator(); names=new SourceNames(data);
    int live=a[0].matches("like|crowd")?5:20, th=Integer.parseInt(a[3]); String dir="data/"+a[0]+a[1]+"-"+a[2];
    level=8; product=load(Path.of(dir+"-f"+System.nanoTime()),Integer.parseInt(a[6]),live);
    var index=new PairIndex(data); var all=new BitSet(); all.set(0,live); exact=new ExactGreedy(index,new LivePairs(index,data.feed(Order.SCATTERED,200_000),live)).at(all);
    System.out.println("# ready "+data.segments()+" segments "+data.households()+" households "+new Date());
    for(String n:a[8].split(",")) chain(Integer.parseInt(n)); System.out.println("# done"); System.exit(0);
    reach.wire.FormatLevel.learn(9); level=9; product=load(Path.of(dir+"-9"),Integer.parseInt(a[7]),live); System.out.println("# level 9 "+new Date());
    phase(th,Integer.parseInt(a[5])); product.close(); System.out.println("# done"); System.exit(0); }
}
