import java.io.*; import java.util.*; import java.nio.*; import java.nio.file.*;
public class Sim {
 static int MP; static int n; static int[] seg,size,a,b; static double H;
 static class C { long cap,used; boolean lru; LinkedHashMap<Long,Integer> m; C(double c,boolean lru){cap=(long)(c*1e6);this.lru=lru;m=new LinkedHashMap<>(16,.75f,false);} Set<Long> ref=new HashSet<>(); 
  boolean has(long k){boolean h=m.get(k)!=null; if(h&&lru)ref.add(k); return h;} void put(long k,int w){Integer o=m.put(k,w);used+=w-(o==null?0:o);while(used>cap){var e=m.pollFirstEntry(); if(ref.remove(e.getKey())) m.put(e.getKey(),e.getValue()); else used-=e.getValue();}}}
 static double miss(double p){return 2500+5.5*p;} static double hit(double p){return 300+1.5*p;}
 // whole: capacity; admit: 0 = share>=1/4, k>0 = ski rental factor
 static void run(String name,double whole,boolean lru,double ski,double dense,double dcap,double pcap,int psize,int plans){
  C w=new C(whole,lru), d=new C(dcap,true), p=pcap==1?w:new C(pcap,lru); Map<Integer,Double> debt=new HashMap<>(); Map<Integer,BitSet> filled=new HashMap<>(); double[] c=new double[6]; int age=0;
  for(int i=0;i<n;i++){ if(i==n/2)c=new double[6]; if(a[i]<0||size[i]==0)continue; double sh=(b[i]-a[i])/1024.0, pr=size[i]*sh;
   if(++age%600000==0) debt.replaceAll((k,v)->v/2);
   if(size[i]>=H/dense+4096){ BitSet f=d.has(seg[i])?filled.get(seg[i]):new BitSet(); filled.put(seg[i],f);
     if(f.nextClearBit(a[i])>=b[i]) c[0]+=1500+sh*H*.03-pr; else {c[1]+=miss(pr)+1.5*pr; f.set(a[i],b[i]); int ch=0; for(int k=0;k<32;k++) {int x=f.nextSetBit(32*k); ch+=x>=0&&x<32*k+32?1:0;} d.put(seg[i],(int)(ch*H/32/32*1.17));} continue;}
   if(w.has(seg[i])){c[2]+=hit(pr);continue;}
   int depth=Math.min(10,32-Integer.numberOfLeadingZeros(size[i]/psize)), s=10-depth; int lo=a[i]>>s, hi=(b[i]-1)>>s; boolean piece=pcap>0&&hi-lo<MP&&size[i]>256;
   if(piece){ boolean all=true; for(int k=lo;k<=hi;k++) all&=p.has((long)seg[i]<<12|1L<<60|1<<depth|k);
     if(all){c[4]+=hit(pr)+100*(hi-lo);continue;} }
   boolean adm= ski==0? size[i]<=256+4*pr : size[i]<=256 || debt.merge(seg[i],miss(pr),Double::sum)>=ski*miss(size[i]);
   if(adm){c[3]+=miss(size[i])+1.5*size[i]+800; w.put(seg[i],size[i]*17/16+20); debt.remove(seg[i]);}
   else if(piece){ double q=(size[i]>>depth)*(hi-lo+1); c[5]+=miss(q)+1.5*q+800; for(int k=lo;k<=hi;k++)p.put((long)seg[i]<<12|1L<<60|1<<depth|k,(size[i]>>depth)*17/16+20);}
   else c[5]+=miss(pr)+500; }
  System.out.printf("%-44s %6.2f | dense hit %5.2f miss %5.2f | whole hit %5.2f fill %5.2f | piece hit %5.2f unc %5.2f%n",name+List.of(whole,lru,ski,dense,dcap,pcap,psize).toString().replace(".0",""),Arrays.stream(c).sum()/plans/1e6,c[0]/plans/1e6,c[1]/plans/1e6,c[2]/plans/1e6,c[3]/plans/1e6,c[4]/plans/1e6,c[5]/plans/1e6); }
 static void rows(double cap,boolean lru,int plans){C r=new C(cap,lru); double c=0; int m=0,t=0; for(int i=0;i<n;i++){ if(i==n/2){c=m=t=0;} if(a[i]>=0)continue; t++; if(r.has(seg[i]))c+=hit(size[i]); else {m++;c+=miss(size[i])+2000;r.put(seg[i],size[i]*17/16+20);}} System.out.printf("rows %.0f %s: %.2f ms, %d of %d miss, used %d%n",cap,lru,c/plans/1e6,m/plans,t/plans,r.used);}
 public static void main(String[] x)throws Exception{ var bb=ByteBuffer.wrap(Files.readAllBytes(Path.of(x[0]))); H=Double.parseDouble(x[1]); int plans=Integer.parseInt(x[2]); n=bb.remaining()/12; seg=new int[n];size=new int[n];a=new int[n];b=new int[n];
  for(int i=0;i<n;i++){seg[i]=bb.getInt();size[i]=bb.getInt();a[i]=bb.getShort();b[i]=bb.getShort();}
  for(double c:new double[]{40,34,28}) {rows(c,false,plans); rows(c,true,plans);}
  try (var in=new BufferedReader(new InputStreamReader(System.in))){ in.lines().toList().parallelStream().forEachOrdered(l->{var f=l.trim().split(" +"); MP=Integer.parseInt(f[7]); run(f[7],Double.parseDouble(f[0]),f[1].equals("lru"),Double.parseDouble(f[2]),Double.parseDouble(f[3]),Double.parseDouble(f[4]),Double.parseDouble(f[5]),Integer.parseInt(f[6]),plans);}); } }
}
