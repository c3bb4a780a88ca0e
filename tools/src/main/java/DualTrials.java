import java.util.*; import java.io.*; import java.nio.file.*;
public class DualTrials {
  record I(int[][] c,double[] w,int n,int slots,int[] steps,double limit,boolean was,long pairs,double cover){}
  static Map<String,Double> P=new HashMap<>(); static double p(String k,double d){return P.getOrDefault(k,d);}
  static final int ONE=1<<12;
  int[][] columns; double[] weights,costs,stepSizes; int slots; int[] prices,shares,loads,lastLoads; double slotWorth; long touches; int passes; int dropped; double best,frac;
  int PS=(int)p("ps",76); double SS=p("ss",1.5), IDLE=p("idle",.85), PAT=p("pat",4); int EVERY=(int)p("every",6), MOST=(int)p("most",36);
  DualTrials(I in,double scale){ columns=in.c.clone(); weights=Arrays.stream(in.w).map(x->x*scale).toArray(); slots=in.slots; int n=in.n;
    loads=new int[n]; prices=new int[n]; shares=new int[columns.length]; costs=new double[columns.length]; stepSizes=new double[columns.length];
    double last=0; int[][] hs=new int[in.steps.length][]; int k=0;
    for(int s:in.steps){ hs[k]=Arrays.stream(columns[s]).filter(h->loads[h]==0).toArray(); last=hs[k++].length*weights[s]; move(s,ONE);}
    for(int h=0;h<n;h++)prices[h]=loads[h]==0?ONE:0;
    if(in.steps.length<slots)last=0; last*=p("init",1);
    for(int[] x:hs){int u=1;for(int h:x)u+=loads[h]==ONE?1:0; int pr=(int)(ONE*Math.min(1,last/u)); for(int h:x)prices[h]=loads[h]==ONE?pr:0;}
    lastLoads=loads.clone();
    steps();
    if(p("T",0)>0) shrink(p("T",0));
  }
  void steps(){ Arrays.setAll(stepSizes,at->SS*ONE/Math.max(1,weights[at]*columns[at].length)); }
  void shrink(double T){ int[] id=new int[loads.length]; int m=0; for(int h=0;h<id.length;h++){ boolean keep=loads[h]<T*ONE||prices[h]>0; id[h]=keep?m:-1; if(keep){prices[m]=prices[h];loads[m]=loads[h];lastLoads[m++]=lastLoads[h];}}
    dropped+=id.length-m; prices=Arrays.copyOf(prices,m);loads=Arrays.copyOf(loads,m);lastLoads=Arrays.copyOf(lastLoads,m);
    for(int c=0;c<columns.length;c++){touches+=columns[c].length*1.5; int[] o=new int[columns[c].length]; int k=0; for(int h:columns[c]) if(id[h]>=0)o[k++]=id[h]; columns[c]=Arrays.copyOf(o,k);}
    if(p("re",1)>0) steps(); }
  boolean isAtMost(double limit){ int[] all=java.util.stream.IntStream.range(0,columns.length).toArray(); int[] active=all; best=Double.POSITIVE_INFINITY; double earlier=best;
    for(int pass=0;pass<=MOST;pass++){ boolean due=pass%EVERY==0; passes++;
      if(pass==(int)p("again",-1)) shrink(p("T2",1.5));
      if(due||boundAmong(active)<=limit){ best=Math.min(best,boundAmong(all)); if(best<=limit||(due&&best-limit>PAT*(earlier-best)))break; earlier=due?best:earlier; active=Arrays.stream(all).filter(c->shares[c]>0||costs[c]>=IDLE*slotWorth).toArray(); }
      moveShares(active); movePrices(); frac=fractionalCover(); if(frac>limit*p("fr",1))break; }
    return best<=limit; }
  double boundAmong(int[] places){ double[] s=new double[places.length]; for(int i=0;i<s.length;i++){long sum=0;for(int h:columns[places[i]])sum+=prices[h]; touches+=columns[places[i]].length+20; costs[places[i]]=s[i]=weights[places[i]]*sum/ONE;}
    Arrays.sort(s); slotWorth=s.length<slots?0:s[s.length-slots]; double d=Arrays.stream(s,Math.max(0,s.length-slots),s.length).sum(); long pr=0; for(int x:prices)pr+=x; return d+dropped+prices.length-(double)pr/ONE; }
  void moveShares(int[] pl){ double lo=0,hi=2*slotWorth+1; while(over(pl,hi))hi*=2; for(int i=0;i<12;i++){double f=(lo+hi)/2; if(over(pl,f))lo=f;else hi=f;} for(int c:pl)move(c,shareAt(c,hi)-shares[c]); touches+=20L*pl.length; }
  boolean over(int[] pl,double f){long s=0;for(int c:pl)s+=shareAt(c,f);return s>(long)slots*ONE;}
  int shareAt(int c,double f){return Math.max(0,Math.min(ONE,(int)(shares[c]+stepSizes[c]*(costs[c]-f))));}
  int MIN=(int)p("min",0);
  void move(int c,int by){ if(Math.abs(by)>MIN){shares[c]+=by; touches+=columns[c].length; for(int h:columns[c])loads[h]+=by;} }
  double TH=p("th",1);
  void movePrices(){ for(int h=0;h<prices.length;h++){int f=loads[h]+(int)(TH*(loads[h]-lastLoads[h])); prices[h]=Math.max(0,Math.min(ONE,prices[h]+((PS*(ONE-f))>>8)));} System.arraycopy(loads,0,lastLoads,0,loads.length); touches+=prices.length; }
  double fractionalCover(){long c=0;for(int l:loads)c+=Math.min(ONE,l);return dropped+(double)c/ONE;}
  public static void main(String[] a)throws Exception{ List<I> all=new ArrayList<>(); Set<String> seen=new HashSet<>();
    for(Path f:Files.list(Path.of(a[0])).sorted().toList()) try(var in=new ObjectInputStream(new BufferedInputStream(Files.newInputStream(f)))){ Object[] o=(Object[])in.readObject(); int[][] c=(int[][])o[0]; double[] w=(double[])o[1]; int[] st=(int[])o[4]; boolean[] cov=new boolean[(int)o[2]]; double v=0,cv=0; for(int s:st)for(int h:c[s])if(!cov[h]){cov[h]=true;v+=w[s];cv++;}
      all.add(new I(c,w,(int)o[2],(int)o[3],st,(double)o[5],(boolean)o[6],Arrays.stream(c).mapToLong(x->x.length).sum(),cv/v)); }
    for(int i=1;i<a.length;i++){ P.clear(); for(String kv:a[i].split(","))P.put(kv.split("=")[0],Double.parseDouble(kv.split("=")[1]));
      var rs=all.parallelStream().map(in->{double sc=p("norm",1)>0?in.cover:1; DualTrials d=new DualTrials(in,sc); double limit=in.limit*sc; boolean r=d.isAtMost(limit); if(p("v",0)>0&&!r)System.out.printf("slots %d cols %d n %d pairs %d scale %.3f passes %d best %.3f frac %.3f touches %.1fM kept %d%n",in.slots,in.c.length,in.n,in.pairs,in.cover,d.passes,d.best/limit,d.frac/limit,d.touches/1e6,d.prices.length); return new double[]{r?1:0,d.touches,d.passes,in.was&&!r?1:0};}).toList();
      System.out.printf("%-40s cleared %d of %d (lost %d), touches %.2fM, max %.0fM, passes %.1f%n",a[i],(int)rs.stream().mapToDouble(r->r[0]).sum(),rs.size(),(int)rs.stream().mapToDouble(r->r[3]).sum(),rs.stream().mapToDouble(r->r[1]).average().orElse(0)/1e6,rs.stream().mapToDouble(r->r[1]).max().orElse(0)/1e6,rs.stream().mapToDouble(r->r[2]).average().orElse(0)); } }
}
